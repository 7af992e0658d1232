//! The one place where storage errors are sorted.

use rustix::io::Errno;
use std::fmt::Display;
use std::io::{self, ErrorKind};

/// What an error means for the data that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The data may be sound, and a later attempt may succeed. Nothing is given up.
    Wait,
    /// This copy is no use, and another may take its place.
    Damaged,
    /// The data may be sound, but no attempt will succeed until a person has acted.
    Stop,
}

impl Verdict {
    /// Only proof counts as damage: a check that failed, or a [`read`] that keeps failing.
    pub fn of(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => Self::Damaged,
            ErrorKind::Unsupported
            | ErrorKind::PermissionDenied
            | ErrorKind::ReadOnlyFilesystem
            | ErrorKind::NotADirectory
            | ErrorKind::IsADirectory => Self::Stop,
            _ => Self::Wait,
        }
    }
}

/// Such an error is waited out too, but other disks may have room meanwhile.
pub fn is_full(error: &io::Error) -> bool {
    use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

/// Bytes are not what was written.
pub fn damaged(why: impl Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

/// Bytes are as they were written, but this build cannot read them.
pub fn unknown(why: impl Display) -> io::Error {
    io::Error::new(ErrorKind::Unsupported, why.to_string())
}

/// Reads stored bytes. If the medium fails every time, as at a bad sector or where the file system's
/// own checksum is wrong, they are damaged. The same error from a write says nothing of the kind.
pub fn read<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    const RETRIES: usize = 2;
    let is_of_medium = |error: &io::Error| {
        matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
    };
    for _ in 0..RETRIES {
        match attempt() {
            Err(error) if is_of_medium(&error) => {}
            settled => return settled,
        }
    }
    attempt().map_err(|error| if is_of_medium(&error) { damaged(error) } else { error })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_error_of_the_system_is_damage_by_itself() {
        let of = |code| Verdict::of(&io::Error::from_raw_os_error(code));
        assert!((1..200).all(|code| of(code) != Verdict::Damaged));
        assert_eq!(of(Errno::NOSPC.raw_os_error()), Verdict::Wait);
        assert_eq!(of(Errno::ACCESS.raw_os_error()), Verdict::Stop);
    }

    #[test]
    fn a_read_is_damage_only_if_the_medium_keeps_failing() {
        let failing = |errno: Errno, times| {
            let mut errors = std::iter::repeat_n(errno, times);
            read(|| errors.next().map_or(Ok(()), |e| Err(e.into()))).map_err(|e| Verdict::of(&e))
        };
        assert_eq!(failing(Errno::IO, 1), Ok(()));
        assert_eq!(failing(Errno::IO, 100), Err(Verdict::Damaged));
        assert_eq!(failing(Errno::MFILE, 100), Err(Verdict::Wait));
    }
}
