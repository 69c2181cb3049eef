"""Rewrites a pool's pretrained encoder so that its nodes can be a subgraph of an ONNX export."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

from coframe.model.frame_encoder import iterate_messages
from coframe.model.onnx_graph import OPSET_VERSION

_UNCONVERTED_DOMAIN = "coframe.unconverted"
_LAST_OPSET_WITHOUT_NEAREST_MODE = 10


def get_opset_version(model: Any) -> int:
    return int(next(item.version for item in model.opset_import if item.domain in ("", "ai.onnx")))


def _list_messages(graph: Any, message_type: Any) -> list[Any]:
    return [message for message in iterate_messages(graph) if isinstance(message, message_type)]


def convert_sparse_initializers(graph: Any) -> None:
    for subgraph in _list_messages(graph, onnx.GraphProto):
        for sparse in subgraph.sparse_initializer:
            values, indices = numpy_helper.to_array(sparse.values), numpy_helper.to_array(sparse.indices)
            dense = np.zeros(sparse.dims, values.dtype)
            dense.flat[indices if indices.ndim == 1 else np.ravel_multi_index(tuple(indices.T), dense.shape)] = values
            subgraph.initializer.append(numpy_helper.from_array(dense, sparse.values.name))
        del subgraph.sparse_initializer[:]


def _iterate_constants(graph: Any) -> Iterator[tuple[str, Any]]:
    for subgraph in _list_messages(graph, onnx.GraphProto):
        yield from ((tensor.name, tensor) for tensor in subgraph.initializer)
        for node in subgraph.node:
            if node.op_type == "Constant" and node.attribute[0].name == "value":
                yield node.output[0], node.attribute[0].t


def _restore_nearest_mode(graph: Any) -> None:
    """Up to operator set 10, ONNX Runtime rounds a source index up for a scale below 1. The converter rounds down."""
    constants = dict(_iterate_constants(graph))
    for node in _list_messages(graph, onnx.NodeProto):
        if node.op_type == "Resize" and node.input[2] in constants:
            is_downsampling = (numpy_helper.to_array(constants[node.input[2]]) <= 1).all()
            for attribute in node.attribute:
                if is_downsampling and attribute.name == "nearest_mode":
                    attribute.s = b"ceil"


def upgrade_opset(model: Any) -> Any:
    """Return ``model`` in ``OPSET_VERSION``, unless it has a later one. ``model`` is not usable afterwards."""
    if (version := get_opset_version(model)) >= OPSET_VERSION:
        return model
    # ONNX Runtime has this operator in every set, but the converter knows it only from set 17.
    model.opset_import.append(helper.make_opsetid(_UNCONVERTED_DOMAIN, 1))
    for node in _list_messages(model.graph, onnx.NodeProto):
        if node.op_type == "LayerNormalization":
            node.domain = _UNCONVERTED_DOMAIN
    model = onnx.version_converter.convert_version(model, OPSET_VERSION)
    for node in _list_messages(model.graph, onnx.NodeProto):
        node.domain = ""
    if version <= _LAST_OPSET_WITHOUT_NEAREST_MODE:
        _restore_nearest_mode(model.graph)
    return model


def add_name_prefix(graph: Any, prefix: str) -> None:
    """Rename every node and value. ``onnx.compose`` omits a subgraph's uses of the enclosing graph's initializers."""
    for subgraph in _list_messages(graph, onnx.GraphProto):
        for item in (*subgraph.input, *subgraph.output, *subgraph.value_info, *subgraph.initializer, *subgraph.node):
            item.name = item.name and prefix + item.name
        for node in subgraph.node:
            for names in (node.input, node.output):
                names[:] = [name and prefix + name for name in names]  # An omitted optional value has no name.
