//! `srun lockclock run`, in a real Slurm cluster on loopback.

use crate::support::*;
use lockclock_tests::{eventually, installed};
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn a_step_needs_no_option_and_survives_a_machine() {
    if !installed(&["munged", "slurmctld", "slurmd", "srun"]) {
        return;
    }
    let sandbox = furnished();
    let (_network, addresses) = own_addresses(4);
    let _cluster = start_script(&sandbox, "slurm.sh", format!("{} {addresses}", free_ports()));
    let slurm =
        |command: &str| sandbox.shell(&format!("export SLURM_CONF=$PWD/slurm/slurm.conf; exec {command}"));
    eventually("Slurm's settings", || sandbox.path("slurm/slurm.conf").exists().then_some(()));
    eventually("Slurm's machines", || (slurm("sinfo -ho %D -t idle").finish().stdout == "4\n").then_some(()));

    let finished = slurm("srun -N4 -n8 --no-kill ./lockclock run --ranks 8 -- ./counter 25").finish();
    assert_eq!(finished.stderr, "");
    assert_eq!(finished.success(), "total 200\n");
    let key = fs::metadata(sandbox.path(".config/lockclock/key")).unwrap();
    assert_eq!(key.permissions().mode() & 0o777, 0o600);

    let fragile =
        slurm("srun -N3 ./lockclock run --ranks 1 --on-failure continue -- sh -c 'exit 5'").finish();
    assert_eq!(fragile.stderr.matches("give --no-kill").count(), 1, "{fragile:?}");
    assert_eq!(fragile.status.code(), Some(5));

    let launch = |arguments: &str| slurm(&format!("srun -N4 --no-kill ./lockclock run {arguments}"));
    image_despite_a_death(&sandbox, RANKS, launch, |status| node_pid(status, 0));
    image_despite_a_death(&sandbox, THREADS, launch, |status| node_pid(status, 1));
}
