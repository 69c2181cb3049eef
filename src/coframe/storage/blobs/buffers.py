"""Import ``coframe.protocol.buffers`` instead."""

from coframe.protocol.buffers import allocate_buffer as allocate_buffer
