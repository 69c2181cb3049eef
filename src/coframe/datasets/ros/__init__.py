"""Timed messages: rosbag2 in MCAP or SQLite, ROS 1 bags, and MCAP files with JSON messages."""
