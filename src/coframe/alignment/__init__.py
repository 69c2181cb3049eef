"""Integer Procrustes and rotation folding."""

from coframe.alignment.frames import fold_rotation, generate_frame
from coframe.alignment.procrustes import IDENTITY, Alignment, Rotation, get_identity, solve_procrustes

__all__ = ["IDENTITY", "Alignment", "Rotation", "fold_rotation", "generate_frame", "get_identity", "solve_procrustes"]
