//! Exhaustive searches of the model of conditional writes.

use cairn_map::Rule;
use cairn_spec::conditional::Fault::*;
use cairn_spec::conditional::Request::*;
use cairn_spec::conditional::{Action, Bounds};

fn expect_no_fault(bounds: &Bounds) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let (states, run) = bounds.search(threads);
    println!("{bounds:?}: {states} states");
    assert_eq!(run, None, "{bounds:?}");
}

#[test]
fn the_promises_hold_in_every_state() {
    for bounds in [
        Bounds::new(&[Replace, Remove, Get], &[Fail]),
        Bounds::new(&[Put, Replace, Get], &[Fail, Restart]),
        Bounds::new(&[Remove, Create], &[Fail, Seal, Seal]),
        Bounds::new(&[Replace, Replace, Sweep], &[]),
        Bounds::new(&[Replace, Delete, Get], &[Seal, Leave]),
        Bounds::new(&[Replace, Remove], &[ReplacePart, Restart, Seal]),
        Bounds::absent(&[Create, Vet], &[Fail, RestoreTwice, Seal]),
    ] {
        expect_no_fault(&bounds);
    }
}

#[test]
fn a_put_that_is_born_anew_neither_looks_failed_nor_outlives_its_delete() {
    let overtaken = Bounds::new(&[Put, Replace], &[]);
    expect_no_fault(&overtaken);
    let omitted = Some(Rule::ResentWritesAreBornAnew);
    assert_ne!(Bounds { omitted, ..overtaken }.search(1).1, None);
    expect_no_fault(&Bounds::new(&[Put, Delete], &[Restart, Seal, Expire, Leave]));
}

#[test]
fn no_racing_or_failed_request_gets_past_a_legal_hold() {
    for bounds in [
        Bounds::new(&[Remove, Hold, Get], &[Fail]),
        Bounds::new(&[Remove, Hold], &[Fail, Restart]),
        Bounds::held(&[Release, Hold], &[Fail, Seal]),
    ] {
        expect_no_fault(&bounds);
    }
}

#[test]
#[ignore = "takes minutes"]
fn the_promises_hold_with_more_requests_and_faults() {
    for bounds in [
        Bounds::new(&[Replace, Replace, Remove], &[Fail]),
        Bounds::new(&[Remove, Create, Create], &[Seal]),
        Bounds::new(&[Remove, Hold, Sweep], &[Fail]),
        Bounds::new(&[Remove, Hold], &[Fail, Restart, Seal]),
        Bounds::held(&[Release, Hold], &[Fail, Seal, Leave]),
        Bounds::new(&[Put, Replace, Remove], &[Fail, Restart]),
        Bounds::new(&[Replace, Delete, Get], &[Seal, Expire, Leave]),
        Bounds::new(&[Delete, Create], &[Fail, Seal, Expire, Restart]),
        Bounds::new(&[Replace, Delete, Create], &[Seal]),
        Bounds::absent(&[Create, Delete, Create], &[Seal]),
        Bounds::new(&[Put, Remove, Vet], &[Fail, RestoreTwice]),
    ] {
        expect_no_fault(&bounds);
    }
}

/// The claim is stored, the delete reaches one member, and their epoch is sealed. The sweep then has
/// the claim chosen by the other two, as it may below the fourth feature level.
fn a_claim_that_is_finished_after_a_delete() -> Bounds {
    let steps = |client, all: &[u8]| Vec::from_iter(all.iter().map(|&it| Action::Step(client, it)));
    let (claim, delete) = (steps(0, &[0, 0b011, 0, 0, 0b011, 0]), steps(1, &[0, 0b100]));
    let opening = [claim, delete, vec![Action::Seal], steps(2, &[0, 0, 0, 0b011, 0, 0])].concat();
    Bounds {
        opening,
        is_upgrading: true,
        ..Bounds::new(&[Replace, Delete, Sweep, Get], &[Seal, Leave])
    }
}

#[test]
fn every_rule_is_needed() {
    for (rule, bounds) in [
        (Rule::Claims, Bounds::new(&[Replace, Replace], &[])),
        (Rule::ConfirmedClaims, Bounds::new(&[Replace, Replace], &[])),
        (Rule::FreshBallots, Bounds::new(&[Replace, Replace], &[Restart])),
        (Rule::BornEpochs, Bounds::new(&[Remove], &[Seal])),
        (Rule::StepFromFloor, Bounds::new(&[Delete, Create], &[Seal, Seal])),
        (Rule::ClaimsExpire, Bounds::new(&[Replace, Delete, Sweep], &[Seal, Expire])),
        (Rule::ExpiredClaimsSought, Bounds::absent(&[Create, Create, Get], &[Seal])),
        (Rule::OnlyYoungClaimsAreLifted, Bounds::absent(&[Create, Delete, Get], &[Seal, Expire])),
        (Rule::Withdrawals, Bounds::new(&[Replace, Sweep], &[ReplacePart])),
        (Rule::ConfirmedWithdrawals, Bounds::new(&[Replace, Sweep], &[ReplacePart])),
        (Rule::LocksAreReadUnderTheClaim, Bounds::new(&[Remove, Hold], &[])),
        (Rule::UnchangedLocksAreWritten, Bounds::held(&[Release, Hold, Sweep], &[Fail])),
        (Rule::Horizon, a_claim_that_is_finished_after_a_delete()),
        (Rule::FailedPutsFirst, Bounds::new(&[Put, Replace], &[Fail])),
        (Rule::RenewedReservations, Bounds::new(&[Put, Replace], &[Fail, Restart])),
        (Rule::RestoredWritesAreVetted, Bounds::new(&[Put, Replace, Vet], &[Fail, RestoreTwice])),
        (Rule::FailedPutsBeforeEachBirth, Bounds::new(&[Put, Replace, Sweep], &[Restart])),
        (Rule::FailedPutsInEachEpoch, Bounds::new(&[Put, Replace], &[Fail, RestoreTwice, Restart])),
    ] {
        expect_no_fault(&bounds);
        let (states, run) = Bounds { omitted: Some(rule), ..bounds }.search(1);
        let Some(run) = run else { panic!("{rule:?} is not missed") };
        println!("without {rule:?}, after {states} states: {run:?}");
    }
}
