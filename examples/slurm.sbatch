#!/bin/bash
# One gradient in a Slurm allocation. If the allocation ends first, submit this again, for any
# number of machines, and the job goes on from the checkpoint that it took on SIGTERM.
#
#   sbatch --nodes 8 slurm.sbatch DIR coastal inputs.npz --ranks 512 --memory 128MiB --out g.npz
#
# DIR must be on a file system that all the machines share.
#SBATCH --ntasks-per-node 1
#SBATCH --exclusive
#SBATCH --mem 0
#SBATCH --signal TERM@60

set -u
dir=$1
shift

srun ebbtide node --dir "$dir" &
nodes=$!
up() { ebbtide machines --cluster "$dir" --json 2> /dev/null | grep -o '"up":true' | wc -l; }
until [ "$(up)" -eq "$SLURM_JOB_NUM_NODES" ]; do
    kill -0 $nodes || exit 1
    sleep 1
done

ebbtide gradient "$@" --cluster "$dir" &
client=$!

# Slurm kills the nodes when this script ends, so it must outlast their last checkpoint.
trap 'wait $nodes; exit 1' TERM
wait -n -p first $client $nodes
status=$?
if [ "$first" = $nodes ]; then
    kill $client
    echo "The allocation is ending. Submit the script again to go on." >&2
    exit 1
fi
scancel --signal TERM "$SLURM_JOB_ID.0"
wait $nodes
exit $status
