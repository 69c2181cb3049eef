# A ROS 2 `byte` of 130 was read as -126

**Found by:** a model trying public bug reports (public-reports 3 of 0.5.0).

**How it showed.** Scalars and arrays of `byte` or IDL's `octet` had the wrong sign from 128 on. A `wstring` gave a `KeyError`.

**Cause.** rosbags gives `byte` the meaning of ROS 1 in both encodings.

**Fix.** For CDR, the types that a message needs are registered with `uint8` instead, also the built-in ones for bags without definitions. Wide strings and characters are refused by name.

**Test.** `tests/logs/test_representations.py::test_byte_is_signed_only_in_ros_1` and `::test_wide_string_is_named`

**Cost.** None.
