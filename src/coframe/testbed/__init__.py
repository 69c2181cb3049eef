"""Behind ``coframe simulate``: site behaviors, forgers, workloads, fault injection and the history checker."""
