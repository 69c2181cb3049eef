"""The distinct frames of a camera topic, their capture times, and those that need an assumption."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from coframe.datasets.options import LogOptions
from coframe.datasets.reader import Recording
from coframe.datasets.ros.bag import BagIndex
from coframe.datasets.ros.camera import Camera
from coframe.datasets.ros.clock import CLOCK_ASSUMPTIONS, compute_timing
from coframe.datasets.ros.container import Mask, Times, estimate_period
from coframe.datasets.ros.irregular_times import (
    BURST_ASSUMPTIONS,
    LATE_PERIODS,
    are_copies,
    find_rate_changes,
    measure_queue_times,
)

BURSTS = "has bursts of messages without their capture times"
UNCLEAR_CLOCK = "has stamps that precede the log times by more than 250 ms"


class FrameTimes(NamedTuple):
    """All but the last two fields have one value for each frame."""

    log_times: Times  # Ascending.
    times: Times  # The capture times, ascending.
    latencies: Times  # The lasting part of the delay that the stamps corrected.
    is_damaged: Mask  # A message of the video was lost since the keyframe.
    follows_hidden_loss: Mask
    is_rate_change: Mask
    late_log_times: Times  # Of the frames that waited for the recorder.
    ambiguities: list[tuple[Mask, str, tuple[str, ...]]]  # The frames, the evidence, and the alternative assumptions.


def _is_new_maximum(times: Times) -> Mask:
    return np.diff(np.maximum.accumulate(times), prepend=times[0] - 1) > 0


def _count_messages(camera: Camera, message_times: Times, log_times: Times, is_stamped: Mask) -> Times:
    """Return how many frames each of `log_times` adds to the camera's rate. `message_times` are in file order.

    Of the frames with one log time, the first is read, and the others show that it waited. A frame after a fall of the
    log time can be from another stretch, and adds nothing.
    """
    ordered = message_times[message_times == np.maximum.accumulate(message_times)]
    counts = np.where(is_stamped, 1, np.searchsorted(ordered, log_times, "right") - np.searchsorted(ordered, log_times))
    return counts.clip(max=1) if counts.max() > 1 and are_copies(camera.topic, log_times[counts > 1]) else counts


def time_frames(recording: Recording, camera: Camera, bag: BagIndex, options: LogOptions) -> FrameTimes:
    """Omit each frame whose time is invalid. Unlike a dropped frame, it does not end the episode."""
    name, video = camera.topic.name, camera.video
    message_times = bag.stored_times.get(name, bag.times[name])
    distinct_times = np.unique(message_times)
    log_times = np.setdiff1d(distinct_times, list(video.scan.duplicate_times)) if video else distinct_times
    timing = compute_timing(camera.topic, log_times, estimate_period(log_times), options.assume)
    indices = np.flatnonzero(~timing.has_invalid_stamp)
    indices = indices[_is_new_maximum(timing.times[indices])]
    times = timing.times[indices]
    counts = _count_messages(camera, message_times, log_times[indices], timing.is_stamped[indices])
    waits, is_rate_change, is_counted = np.zeros_like(times), np.zeros(len(times), bool), counts > 0
    all_waits = measure_queue_times(times.repeat(counts), timing.is_stamped[indices].repeat(counts), 0)
    waits[is_counted] = all_waits[(np.cumsum(counts) - counts)[is_counted]]
    is_rate_change[is_counted] = find_rate_changes(times[is_counted])
    queue_times = timing.queue_times[indices] + waits
    late_log_times = log_times[indices[queue_times > LATE_PERIODS * estimate_period(times)]]
    if "evenly_spaced_bursts" in options.assume:
        is_kept = _is_new_maximum(times - waits)
        indices, times, waits = indices[is_kept], (times - waits)[is_kept], waits[is_kept]
        is_rate_change = find_rate_changes(times)
    if name == recording.cameras[0]:
        recording.dropped_frames += Counter(
            {
                "an earlier frame has the same log time": len(message_times) - len(distinct_times),
                f"{name} repeats an earlier message": len(distinct_times) - len(log_times),
                f"{name} has a stamp that is unset or not after the previous one": len(log_times) - len(indices),
            }
        )
    is_damaged, all_frames = np.zeros(len(log_times), bool), np.ones(len(indices), bool)
    for interval in video.list_damaged_intervals(log_times) if video else ():
        is_damaged[slice(*np.searchsorted(log_times, interval))] = True
    ambiguities: list[tuple[Mask, str, tuple[str, ...]]] = [
        (timing.has_unclear_clock[indices], UNCLEAR_CLOCK, CLOCK_ASSUMPTIONS),
        (waits > 0, BURSTS, BURST_ASSUMPTIONS),
    ]
    if camera.possible_layouts:
        evidence = "has padded images whose size, `height` and `step` fit several layouts"
        ambiguities.append((all_frames, evidence, camera.possible_layouts))
    if video and video.scan.hidden_loss_cause:
        ambiguities.append((all_frames, video.scan.hidden_loss_cause, ("no_hidden_video_losses",)))
    masks = is_damaged[indices], timing.follows_hidden_loss[indices], is_rate_change
    latencies = (log_times - timing.times - timing.queue_times)[indices]
    return FrameTimes(log_times[indices], times, latencies, *masks, late_log_times, ambiguities)
