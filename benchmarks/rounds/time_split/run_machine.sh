#!/bin/bash
# Runs one machine's part of a traced run, and writes what report.py reads to OUTPUT_DIRECTORY.
#   run_machine.sh WORKLOAD OUTPUT_DIRECTORY HOST "NODE_HOSTS" node NODE_DIRECTORY
#   run_machine.sh WORKLOAD OUTPUT_DIRECTORY HOST "NODE_HOSTS" sites OPTIONS_OF_SIMULATE...
set -eu
workload=$1 output_directory=$2 host=$3 node_hosts=$4 role=$5
shift 5
script_directory=$(dirname "$(realpath "$0")")
address=$(getent ahostsv4 "$host" | awk 'NR == 1 {print $1}')
interface=$(ip -o -4 address | awk -v prefix="$address/" 'index($4, prefix) == 1 {print $2}')
mkdir -p "$output_directory"
grep -m 1 "model name" /proc/cpuinfo > "$output_directory/processor.txt"
peers=$node_hosts interval_s=0.25
[ "$role" = node ] || peers=${node_hosts%% *} interval_s=1
# shellcheck disable=SC2086
python "$script_directory/machine_counters.py" --host "$address" --interface "$interface" --peers $peers \
    --interval-s "$interval_s" > "$output_directory/counters.jsonl" &
trap 'kill $(jobs -p)' EXIT
export SPAN_DIRECTORY=$output_directory PYTHONPATH=$script_directory${PYTHONPATH:+:$PYTHONPATH}
if [ "$role" = node ]; then
    python "$script_directory/../monitor_node.py" "$1" --workload "$workload" \
        > "$output_directory/monitor.jsonl" 2> "$output_directory/node.log" &
else
    sed -E '/^\[\[(link|fault)/,$d' "$workload" > "$output_directory/workload.toml"
    python -m coframe simulate "$output_directory/workload.toml" -o "$output_directory/run" "$@" \
        > "$output_directory/simulate.log" 2>&1 &
fi
wait $!
