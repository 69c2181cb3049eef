"""The supervisor's crash points, in the order in which it reaches them. See ``storage/crash_points.py``."""

from enum import StrEnum, auto


class RejoinStep(StrEnum):
    AFTER_LOCK_ACQUIRED = auto()
    AFTER_MEMBER_REMOVED = auto()
    AFTER_LOG_REPLACED = auto()
    AFTER_LEARNER_ADDED = auto()
    AFTER_LEARNER_STARTED = auto()
    AFTER_LEARNER_PROMOTED = auto()
    AFTER_MEMBER_CAUGHT_UP = auto()


class FoundingStep(StrEnum):
    AFTER_RECORDS_EXTRACTED = auto()
    AFTER_FOUNDER_STARTED = auto()
    AFTER_RECORDS_IMPORTED = auto()
    AFTER_LOG_COMPLETED = auto()
    AFTER_FOUNDER_ACKNOWLEDGED = auto()


class ResizingStep(StrEnum):
    BEFORE_NODE_SET_COMMITTED = auto()
    BEFORE_NODE_SET_SAVED = auto()
    AFTER_NODE_SET_SAVED = auto()
    AFTER_DRAINING_MEMBER_REMOVED = auto()
    AFTER_DATABASE_WRITTEN = auto()
