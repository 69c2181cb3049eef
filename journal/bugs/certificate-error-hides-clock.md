# A site with a wrong clock did not name it

**IDs:** first-pass clients 14 (the site's message). **Found by:** a model testing the clients.

**How it showed.** The log named the certificate, and `site status` nothing.

**Cause.** The TLS error was passed on as it was.

**Fix.** The error and `site status` advise checking the clock.

**Test.** `tests/site/test_local_faults.py::test_certificate_that_is_not_valid_yet_names_the_clock`

**Cost.** None.
