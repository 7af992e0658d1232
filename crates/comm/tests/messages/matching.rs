//! The rules, one small program each. Every program runs under many placements and timings.

use crate::rank::Rank;
use crate::simulation::{Simulation, always};
use ebbtide_comm::{Config, Found, Pass, Ticket};
use ebbtide_ir::{ANY, Group, NOBODY};
use std::cell::RefCell;
use std::mem::replace;

async fn sources(rank: &mut Rank, count: usize) -> Vec<i64> {
    let mut sources = Vec::new();
    for _ in 0..count {
        sources.push(rank.receive(ANY, ANY).await.ticket.peer);
    }
    sources
}

#[test]
fn any_source_takes_the_lowest_source_of_a_round() {
    let got = always(70, async |rank| {
        rank.send(0, 100 - rank.me, &[]).await;
        sources(rank, if rank.me == 0 { 70 } else { 0 }).await
    });
    assert_eq!(got.unwrap()[0], (0..70).collect::<Vec<_>>());
}

#[test]
fn a_causal_chain_of_open_choices_runs() {
    let got = always(5, async |rank| {
        let mut got = sources(rank, usize::from(rank.me < 4)).await;
        if rank.me > 0 {
            rank.send(rank.me - 1, 0, &[]).await;
            rank.send(0, 0, &[]).await;
        } else {
            got.extend(sources(rank, 4).await);
        }
        got
    });
    assert_eq!(got.unwrap()[0], [4, 3, 2, 1, 1]);
}

#[test]
fn a_barrier_keeps_a_later_phase_from_being_taken_early() {
    let got = always(3, async |rank| {
        if rank.me == 2 {
            rank.send(0, 0, &[]).await;
        }
        let mut got = sources(rank, usize::from(rank.me == 0)).await;
        rank.sum(0, &[]).await;
        if rank.me == 1 {
            rank.send(0, 0, &[]).await;
        }
        got.extend(sources(rank, usize::from(rank.me == 0)).await);
        got
    });
    assert_eq!(got.unwrap()[0], [2, 1]);
}

#[test]
fn a_named_receive_does_not_overtake_an_earlier_open_one() {
    let got = always(2, async |rank| {
        if rank.me == 1 {
            rank.send(0, 5, &[1.0]).await;
            rank.send(0, 5, &[2.0]).await;
            return [0.0; 2];
        }
        let (open, named) = (rank.post(ANY, 5).await, rank.post(1, 5).await);
        let second = rank.wait(named).await.payload[0];
        [rank.wait(open).await.payload[0], second]
    });
    assert_eq!(got.unwrap()[0], [1.0, 2.0]);
}

#[test]
fn a_probe_says_no_only_when_no_other_rank_has_a_choice() {
    let got = always(3, async |rank| match rank.me {
        0 => {
            let answers = [rank.probe(ANY, 1, false).await, rank.probe(1, 2, false).await];
            rank.receive(1, 1).await;
            answers
        }
        1 => {
            rank.receive(ANY, 0).await;
            rank.send(0, 1, &[0.0, 0.0]).await;
            [None; 2]
        }
        _ => {
            rank.send(1, 0, &[]).await;
            [None; 2]
        }
    });
    assert_eq!(got.unwrap()[0], [Some(Found { source: 1, tag: 1, count: 2 }), None]);
}

#[test]
fn choose_serves_receives_and_sums_as_they_complete() {
    let got = always(3, async |rank| {
        if rank.me > 0 {
            if rank.me == 1 {
                rank.receive(0, 0).await;
            }
            rank.send(0, 0, &[]).await;
            rank.sum(0, &[]).await;
            return Vec::new();
        }
        let sum = rank.start_sum(&Group::All, 0, &[]).await;
        let mut requests = [sum, rank.post(1, 0).await, rank.post(2, 0).await];
        let mut order = Vec::new();
        for blocking in [true, false, true, true, true] {
            let index = rank.choose(&requests, blocking).await;
            match index {
                -1 if blocking => {}
                -1 => _ = rank.send(1, 0, &[]).await,
                0 => _ = rank.finish_sum(replace(&mut requests[0], NOBODY), 0).await,
                _ => _ = rank.wait(replace(&mut requests[index as usize], NOBODY)).await,
            }
            order.push(index);
        }
        order
    });
    assert_eq!(got.unwrap()[0], [2, -1, 1, 0, -1]);
}

#[test]
fn nobody_sends_zeros_and_short_messages_are_padded() {
    let got = always(1, async |rank| {
        assert_eq!(rank.send(NOBODY, 0, &[1.0]).await, Ticket::NONE);
        rank.send(0, 0, &[4.0]).await;
        let (nothing, short) = (rank.receive(NOBODY, 0).await, rank.receive(0, ANY).await);
        (nothing.payload.to_vec(), short.payload.to_vec(), short.ticket.count)
    });
    assert_eq!(got.unwrap(), [(vec![0.0; 3], vec![4.0, 0.0, 0.0], 1)]);
}

#[test]
fn sums_round_once() {
    let got = always(40, async |rank| {
        let large = [1e100, -1e100][rank.me as usize % 2];
        let mut elements = vec![0.5; 200];
        elements[0] = large;
        (rank.sum(2, &elements).await, rank.sum(2, &[large, 1.0, 0.25, 1e-300]).await)
    });
    assert_eq!(got.unwrap(), vec![(vec![1980.0, 2000.0], vec![40.0, 10.0]); 40]);
}

#[test]
fn ranks_run_a_window_ahead_and_no_further() {
    let mut leads = Vec::new();
    for (seed, pass) in (0..50).flat_map(|seed| [(seed, Pass::First), (seed, Pass::Reverse)]) {
        let mut simulation = Simulation::new(3, seed);
        let Config { window, reverse_window, .. } = simulation.config;
        let window = u64::from(if pass == Pass::First { window } else { reverse_window });
        let ended = RefCell::new([0; 3]);
        let lead = simulation.run(async |rank| {
            let mut lead = 0;
            for number in 0..40 {
                rank.begin(number, pass).await;
                lead = lead.max(number + 1 - ended.borrow().iter().min().unwrap());
                ended.borrow_mut()[rank.me as usize] += 1;
                rank.end().await;
            }
            rank.finish().await;
            lead
        });
        leads.push((lead.unwrap().into_iter().max().unwrap(), window));
    }
    assert!(leads.iter().all(|(lead, window)| lead == window), "{leads:?}");
}
