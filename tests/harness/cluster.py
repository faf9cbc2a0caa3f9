"""A real Slurm cluster of four machines on loopback, inside the rig's namespaces."""
import getpass, os, shutil, subprocess
from rig import verdict


def start_slurm(rig, tracker="pgid"):
    # This is process 1, and Slurm waits until orphans have been reaped. So a child goes on with the case.
    if child := os.fork():
        while (ended := os.wait())[0] != child:
            pass
        os._exit(os.waitstatus_to_exitcode(ended[1]))
    rig.env["PATH"] += ":/usr/sbin"
    for tool in ("munged", "slurmctld", "slurmd", "srun", "sbatch"):
        if not shutil.which(tool, path=rig.env["PATH"]):
            verdict(2, tool + " is not installed")
    # Slurm resolves no address on a machine that has only loopback.
    subprocess.run("ip link add d0 type bridge && ip addr add 10.9.0.254/24 dev d0 && ip link set d0 up", shell=True, check=True)
    d, user = f"{rig.dir}/slurm", getpass.getuser()
    os.makedirs(f"{d}/state")
    rig.start(["munged", "--foreground", "--force", "--socket", f"{d}/munge", "--key-file", rig.key,
               "--pid-file", f"{d}/munge.pid", "--seed-file", f"{d}/munge.seed"])
    rig.until(lambda: os.path.exists(f"{d}/munge"), 120, "munge")
    with open(f"{d}/slurm.conf", "w") as conf:
        conf.write(f"""ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort=7000
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={d}/munge
StateSaveLocation={d}/state
SlurmdSpoolDir={d}/%n
SlurmctldPidFile={d}/slurmctld.pid
SlurmdPidFile={d}/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/{tracker}
MpiDefault=none
MailProg=/bin/true
NodeName=m[1-4] NodeHostname=localhost NodeAddr=127.0.0.[1-4] Port=[7001-7004] CPUs=2
PartitionName=all Nodes=ALL Default=YES
""")
    rig.env.update(SLURM_CONF=f"{d}/slurm.conf", HOME=rig.dir)
    rig.start(["slurmctld", "-D"])
    for machine in range(1, 5):
        rig.start(["slurmd", "-D", "-N", f"m{machine}"])
    rig.until(lambda: ask(rig, "sinfo", "-ho", "%D", "-t", "idle") == "4", 120, "Slurm's machines")


def ask(rig, *words):
    return subprocess.run(words, env=rig.env, cwd=rig.dir, capture_output=True, text=True, timeout=90).stdout.strip()


def read(rig, name):
    try:
        return open(f"{rig.dir}/{name}", errors="replace").read()
    except OSError:
        return ""
