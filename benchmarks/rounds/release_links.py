"""Runs ``coframe`` of release 0.4.0, which knows no regions, in the namespaces that region_rounds.py has created.

The first argument is JSON: each node's host and namespace descriptor, each region's descriptor in the order in which
sites are spread, and the nodes of each fault that names a region. The other arguments are the command's.
"""

import asyncio
import ctypes
import json
import os
import runpy
import sys
from functools import partial

from coframe.node.settings import build_address
from coframe.testbed import faults, local_pool, worker_pool

CLONE_NEWNET = 0x40000000
LAYOUT = json.loads(sys.argv.pop(1))
OWN_NAMESPACE = os.open("/proc/self/ns/net", os.O_RDONLY)
start_node, start_worker = local_pool.LocalPool.start_node, worker_pool._start_worker
select_nodes, partition_sites = faults.FaultInjector._select_nodes, worker_pool.partition_sites
create_subprocess = asyncio.create_subprocess_exec


def set_namespace(descriptor):
    if ctypes.CDLL(None).setns(descriptor, CLONE_NEWNET):
        raise OSError(f"setns failed for descriptor {descriptor}")


def start_node_in_region(pool, node_index):
    set_namespace(LAYOUT["node_namespaces"][node_index])
    try:
        start_node(pool, node_index)
    finally:
        set_namespace(OWN_NAMESPACE)


def partition_sites_by_region(sites, part_count):
    count = len(LAYOUT["site_namespaces"])
    groups = [[site for site in sites if site.index % count == index] for index in range(count)]
    return [part for group in groups for part in partition_sites(group, max(1, part_count // count))]


async def start_worker_in_region(pool, spec, log_path):
    namespace = LAYOUT["site_namespaces"][spec.sites[0].index % len(LAYOUT["site_namespaces"])]
    asyncio.create_subprocess_exec = partial(create_subprocess, preexec_fn=partial(set_namespace, namespace))
    try:
        await start_worker(pool, spec, log_path)
    finally:
        asyncio.create_subprocess_exec = create_subprocess


async def select_region_nodes(injector, index):
    return LAYOUT["fault_nodes"][index] or await select_nodes(injector, index)


addresses = [build_address(*item) for item in LAYOUT["addresses"]]
local_pool.create_workload_pool = partial(local_pool.create_workload_pool, addresses=addresses)
local_pool.LocalPool.start_node = start_node_in_region
worker_pool.partition_sites, worker_pool._start_worker = partition_sites_by_region, start_worker_in_region
faults.FaultInjector._select_nodes = select_region_nodes
runpy.run_module("coframe", run_name="__main__")
