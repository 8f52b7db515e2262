package io.blipdb.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.expression.ChargedValue;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Collation;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Scalar functions by name. */
public final class FunctionRegistry {
    /** The maximum argument count of a variadic function. */
    public static final int UNLIMITED = Integer.MAX_VALUE;

    private static final ImmutableSet<String> FORMAT_PRESERVING_NAMES =
            ImmutableSet.of("any_value", "coalesce", "greatest", "hex", "if", "ifnull", "least", "nullif", "to_base64");

    private record Definition(int minArguments, int maxArguments, Function<Call, Expression> factory) {}

    private final Map<String, Definition> definitions = new HashMap<>();

    /** Defines a function under each of the lower-case, comma-separated {@code names}. */
    public void define(String names, int minArguments, int maxArguments, Function<Call, Expression> factory) {
        for (String name : Splitter.on(", ").split(names)) {
            if (definitions.put(name, new Definition(minArguments, maxArguments, factory)) != null) {
                throw new IllegalArgumentException("function is defined twice: " + name);
            }
        }
    }

    public void define(String names, int argumentCount, Function<Call, Expression> factory) {
        define(names, argumentCount, argumentCount, factory);
    }

    public Set<String> getNames() {
        return Collections.unmodifiableSet(definitions.keySet());
    }

    /** Returns whether MySQL may have a built-in function with the lower-case {@code name}, which is not defined here. */
    public static boolean isUnimplemented(String name) {
        return UnsupportedFunctions.isBuiltIntoMySql(name);
    }

    public Expression bindCall(Call call) {
        Definition definition = requireNonNull(definitions.get(call.name()), call.name());
        call.checkArgumentCount(call.size() >= definition.minArguments() && call.size() <= definition.maxArguments());
        return ChargedValue.chargeIfLarge(definition.factory().apply(convertFormats(call)), call);
    }

    /** Most functions see a UUID, INET4 or INET6 value as plain text, whose collation yields to any other. */
    private static Call convertFormats(Call call) {
        if (FORMAT_PRESERVING_NAMES.contains(call.name())) {
            return call;
        }
        List<Expression> arguments = call.arguments().stream()
                .map(argument -> argument.type().collation().findBinaryFormat() == null
                        ? argument
                        : Derivation.of(argument.type().withCollation(Collation.ASCII_GENERAL_CI))
                                .withCoercibility(Coercibility.NUMERIC)
                                .withInheritedNullability()
                                .build(List.of(argument), argument::evaluate))
                .toList();
        return new Call(call.name(), arguments, call.connectionCollation(), call.hasSession(), call.definer());
    }
}
