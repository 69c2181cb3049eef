"""How the model does at sites with other cameras. Run ``python -m benchmarks.site_models --help``."""
