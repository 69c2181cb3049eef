"""Format version 5, of release 0.5.0."""

from dataclasses import replace

from coframe.aggregation.config import choose_rounding_quarters, convert_gates, get_probe_count
from coframe.aggregation.gates import Gates
from coframe.aggregation.huffman_update import HuffmanCodec
from coframe.aggregation.outer_step import compute_outer_step
from coframe.aggregation.result_check import ResultCheck, choose_remedy
from coframe.aggregation.review import penalize_sites, review_deltas
from coframe.aggregation.rules import CombiningRules
from coframe.aggregation.weight_cap import compute_weight_cap
from coframe.audit.scheme import VERSION_5_AUDIT
from coframe.formats.version4 import VERSION_4

VERSION_5_COMBINING = CombiningRules(
    get_probe_count=get_probe_count,
    choose_rounding_quarters=choose_rounding_quarters,
    convert_gates=convert_gates,
    withholds_episodes=True,
    gates_type=Gates,
    compute_weight_cap=compute_weight_cap,
    compute_outer_step=compute_outer_step,
    has_momentum=True,
    update_codec=HuffmanCodec(),
    result_check_type=ResultCheck,
    review_deltas=review_deltas,
    penalize_coalition=penalize_sites,
    choose_remedy=choose_remedy,
    has_steady_shares=True,
    centers_frames=True,
    allows_growth=True,
)
VERSION_5 = replace(VERSION_4, version=5, audit=VERSION_5_AUDIT, combining=VERSION_5_COMBINING)
