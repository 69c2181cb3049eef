from functools import partial

from coframe.testbed.audited_site import AuditedSite
from tests.audit.version2_responder import create_prover

create_audited_site = partial(AuditedSite, create_prover=create_prover)  # The fixtures also have format version 2.
