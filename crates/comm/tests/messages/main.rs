//! Ranks written as small async functions, run by a seeded simulation or on threads and sockets.

mod cost;
mod errors;
mod matching;
mod network;
mod oracle;
mod random;
mod rank;
mod record;
mod script;
mod simulation;
