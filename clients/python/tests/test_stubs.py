"""`_native.pyi` describes the extension module."""

import ast
import inspect
from pathlib import Path

from hinterland import _native


def compare_definitions(stub, value):
    definitions = [node for node in stub.body if isinstance(node, ast.ClassDef | ast.FunctionDef)]
    public = {node.name: node for node in definitions if not node.name.startswith("_")}
    assert public.keys() == {name for name in vars(value) if not name.startswith("_")}
    for name, node in public.items():
        if isinstance(node, ast.ClassDef):
            compare_definitions(node, getattr(value, name))
        else:
            assert [item.arg for item in node.args.args] == list(inspect.signature(getattr(value, name)).parameters)


def test_stubs_have_exactly_the_names_and_parameters_of_the_module():
    compare_definitions(ast.parse(Path(_native.__file__).with_name("_native.pyi").read_text()), _native)
