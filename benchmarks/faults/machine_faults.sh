#!/bin/bash
# One machine's part in repeating benchmarks/faults/node_faults.py on separate machines. The load and the checks come from
# `coframe simulate --credentials`; see docs/simulation.md.
#
#   machine_faults.sh start NODE [STEP]   Start the node. With STEP, of node/etcd/steps.py, its supervisor stops there.
#   machine_faults.sh arm NODE STEP       The same for a node that runs.
#   machine_faults.sh wait-step NODE      Return once the supervisor has stopped at the step.
#   machine_faults.sh wait-ready NODE     Return once the node has served since its last start.
#   machine_faults.sh resume NODE         Let a stopped supervisor continue.
#   machine_faults.sh kill NODE
#   machine_faults.sh save-disk NODE      Copy data/ for a later rollback.
#   machine_faults.sh wipe NODE           Kill the node and delete data/.
#   machine_faults.sh roll-back NODE      Kill the node and restore the copy.
#
# NODE is a node directory. The log and the script's files are in FAULT_DIRECTORY, by default NODE.faults.
set -euo pipefail
if [ "${1:-}" = --help ]; then sed -n '2,/^set /s/^# \?//p' "$0"; exit; fi
action=${1:?expected an action; see the comment in this file}
node_directory=$(realpath "${2:?expected a node directory}")
[ -f "$node_directory/node.toml" ] || { echo "$node_directory has no node.toml" >&2; exit 1; }
fault_directory=${FAULT_DIRECTORY:-$node_directory.faults}
export COFRAME_CRASH_POINT_DIRECTORY=$fault_directory/crash-points
mkdir -p "$COFRAME_CRASH_POINT_DIRECTORY"
TIMEOUT_S=120

signal_node() {
    [ ! -f "$fault_directory/pid" ] || kill "-$1" -- "-$(cat "$fault_directory/pid")" 2>/dev/null || true
}

wait_until() {
    until "$@" >/dev/null; do
        ((SECONDS < TIMEOUT_S)) || { echo "timed out after $TIMEOUT_S s: $*" >&2; exit 1; }
        sleep 0.1
    done
}

kill_node() {
    signal_node KILL
    rm -f "$fault_directory/pid"
    wait_until flock --nonblock "$node_directory" true
    sleep 0.5 # For the workers and etcd, which do not hold the lock.
}

case $action in
start)
    rm -f "$COFRAME_CRASH_POINT_DIRECTORY"/*
    [ -z "${3:-}" ] || touch "$COFRAME_CRASH_POINT_DIRECTORY/$3"
    [ ! -f "$fault_directory/node.log" ] || mv --backup=numbered "$fault_directory"/{node,earlier}.log
    set -m # The node gets its own process group.
    coframe node run "$node_directory" </dev/null >"$fault_directory/node.log" 2>&1 &
    echo $! >"$fault_directory/pid"
    ;;
arm)
    rm -f "$COFRAME_CRASH_POINT_DIRECTORY"/*
    touch "$COFRAME_CRASH_POINT_DIRECTORY/${3:?expected a step}"
    ;;
wait-step) wait_until compgen -G "$COFRAME_CRASH_POINT_DIRECTORY/*.reached.*" ;;
wait-ready) wait_until grep -s node_serving "$fault_directory/node.log" ;;
resume) signal_node CONT ;;
kill) kill_node ;;
save-disk)
    rm -rf "$fault_directory/old-disk"
    signal_node STOP
    cp -a "$node_directory/data" "$fault_directory/old-disk"
    signal_node CONT
    ;;
wipe | roll-back)
    kill_node
    rm -rf "$node_directory/data"
    [ "$action" = wipe ] || cp -a "$fault_directory/old-disk" "$node_directory/data"
    sync --file-system "$node_directory"
    ;;
*) echo "unknown action $action; see the comment in $0" >&2; exit 1 ;;
esac
