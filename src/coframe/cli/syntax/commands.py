"""Commands that import their handler on use, and groups that list their commands in sections."""

import importlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import click


class LazyCommand(click.Command):
    """``handler_name`` is ``MODULE:FUNCTION`` within ``coframe.cli``. The parameters become its keyword arguments."""

    def __init__(self, name: str, handler_name: str, description: str, *parameters: click.Parameter) -> None:
        super().__init__(name, params=list(parameters), help=description)
        self._handler_name = handler_name

    def load_handler(self) -> Callable[..., None]:
        module_name, function_name = self._handler_name.split(":")
        handler: Callable[..., None] = getattr(importlib.import_module(f"coframe.cli.{module_name}"), function_name)
        return handler

    def invoke(self, ctx: click.Context) -> Any:
        self.load_handler()(**ctx.params)


class SectionedGroup(click.Group):
    def __init__(self, name: str, description: str, sections: Mapping[str, Sequence[click.Command]]) -> None:
        commands = [command for section in sections.values() for command in section]
        settings = {"show_default": True, "max_content_width": 120}
        super().__init__(name, commands, help=description, context_settings=settings)
        self._sections = sections

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for heading, commands in self._sections.items():
            with formatter.section(heading):
                formatter.write_dl([(str(item.name), item.get_short_help_str(limit=200)) for item in commands])
