package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Arithmetic;
import io.blipdb.sql.parser.tree.ExpressionNode.Cast;
import io.blipdb.sql.parser.tree.ExpressionNode.Collate;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Unary;
import io.blipdb.sql.parser.tree.UnaryOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the operators that bind more tightly than predicates, by precedence climbing. */
final class ArithmeticParser {
    private ArithmeticParser() {}

    static ExpressionNode parseArithmetic(TokenCursor tokens) {
        return parseBinary(tokens, 0);
    }

    /** Parses an operand with its unary operators, and {@code ||} if that means concatenation. */
    static ExpressionNode parseConcatenation(TokenCursor tokens) {
        ExpressionNode left = parseUnary(tokens);
        while (tokens.getOptions().pipesAsConcat() && tokens.accept("||")) {
            left = new FunctionCall("CONCAT", List.of(left, parseUnary(tokens)));
            tokens.extendChain();
        }
        return left;
    }

    private static ExpressionNode parseBinary(TokenCursor tokens, int minimumPrecedence) {
        return parseOperators(tokens, parseConcatenation(tokens), minimumPrecedence);
    }

    /** Parses the operators and operands that follow {@code firstOperand}. */
    static ExpressionNode parseOperators(TokenCursor tokens, ExpressionNode firstOperand, int minimumPrecedence) {
        ExpressionNode left = firstOperand;
        while (true) {
            ArithmeticOperator operator = findOperator(tokens.peekKeyword());
            if (operator == null || getPrecedence(operator) < minimumPrecedence) {
                return left;
            }
            tokens.advance();
            boolean subtract = operator == ArithmeticOperator.SUBTRACT;
            if ((subtract || operator == ArithmeticOperator.ADD) && tokens.isAt("INTERVAL")) {
                left = TemporalParser.parseIntervalOperand(tokens, left, subtract);
            } else {
                left = new Arithmetic(operator, left, parseBinary(tokens, getPrecedence(operator) + 1));
            }
            tokens.extendChain();
        }
    }

    private static @Nullable ArithmeticOperator findOperator(String keyword) {
        return switch (keyword) {
            case "|" -> ArithmeticOperator.BITWISE_OR;
            case "&" -> ArithmeticOperator.BITWISE_AND;
            case "<<" -> ArithmeticOperator.SHIFT_LEFT;
            case ">>" -> ArithmeticOperator.SHIFT_RIGHT;
            case "+" -> ArithmeticOperator.ADD;
            case "-" -> ArithmeticOperator.SUBTRACT;
            case "*" -> ArithmeticOperator.MULTIPLY;
            case "/" -> ArithmeticOperator.DIVIDE;
            case "DIV" -> ArithmeticOperator.INTEGER_DIVIDE;
            case "%", "MOD" -> ArithmeticOperator.MODULO;
            case "^" -> ArithmeticOperator.BITWISE_XOR;
            default -> null;
        };
    }

    private static int getPrecedence(ArithmeticOperator operator) {
        return switch (operator) {
            case BITWISE_OR -> 0;
            case BITWISE_AND -> 1;
            case SHIFT_LEFT, SHIFT_RIGHT -> 2;
            case ADD, SUBTRACT -> 3;
            case MULTIPLY, DIVIDE, INTEGER_DIVIDE, MODULO -> 4;
            case BITWISE_XOR -> 5;
        };
    }

    private static ExpressionNode parseUnary(TokenCursor tokens) {
        return switch (tokens.peekKeyword()) {
            case "+" -> parseUnaryOperand(tokens);
            case "-" -> new Unary(UnaryOperator.NEGATE, parseUnaryOperand(tokens));
            case "~" -> new Unary(UnaryOperator.BITWISE_NOT, parseUnaryOperand(tokens));
            case "!" -> new Unary(UnaryOperator.NOT, parseUnaryOperand(tokens));
            case "BINARY" -> new Cast(parseUnaryOperand(tokens), DataType.of(DataType.Name.BINARY, null));
            default -> parseCollations(tokens);
        };
    }

    private static ExpressionNode parseUnaryOperand(TokenCursor tokens) {
        tokens.advance();
        return tokens.parseNested(ArithmeticParser::parseUnary);
    }

    private static ExpressionNode parseCollations(TokenCursor tokens) {
        int start = tokens.peek().start();
        ExpressionNode operand = tokens.recordOperand(OperandParser.parseOperand(tokens), start);
        while (tokens.accept("COLLATE")) {
            operand = new Collate(operand, NameParser.parseEncodingName(tokens));
            tokens.extendChain();
        }
        return operand;
    }
}
