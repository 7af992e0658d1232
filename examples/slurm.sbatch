#!/bin/bash
# One gradient in a Slurm allocation. If the allocation ends first, submit this again, for any
# number of machines, and the job goes on from the checkpoint that it took on SIGTERM.
#
#   sbatch --nodes 8 slurm.sbatch DIR coastal inputs.npz --ranks 512 --memory 128MiB --out g.npz
#
# DIR must be on a file system that all the machines share. It needs bash 4.4 or later.
#SBATCH --ntasks-per-node 1
#SBATCH --exclusive
#SBATCH --mem 0
#SBATCH --no-kill
#SBATCH --signal TERM@60

set -u
dir=$1
shift

give_up() {
    echo "The allocation is ending. Submit the script again to go on." >&2
    exit 1
}
runs() { kill -0 "$1" 2> /dev/null; }
up() { ebbtide machines --cluster "$dir" --json 2> /dev/null | grep -o '"up":true' | wc -l; }

# The job goes on without a machine that fails, so neither the allocation nor the step may end then.
# A node is one task that uses all of its machine's cores.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none ebbtide node --dir "$dir" &
nodes=$!
# Slurm kills the nodes when this script ends, so it must outlast their last checkpoint.
trap 'wait $nodes; give_up' TERM

# A machine that has not come within a minute is done without, until it does.
until [ "$(up)" -ge $((SECONDS < 60 ? SLURM_JOB_NUM_NODES : 1)) ]; do
    runs $nodes || exit 1
    sleep 1
done

ebbtide gradient "$@" --cluster "$dir" &
client=$!

while runs $client; do
    if ! runs $nodes; then
        kill $client
        give_up
    fi
    sleep 1
done
wait $client
status=$?
scancel --signal TERM "$SLURM_JOB_ID.0"
wait $nodes
exit $status
