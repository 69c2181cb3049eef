# The bugs of 0.3.0
