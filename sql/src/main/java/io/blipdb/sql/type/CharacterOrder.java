package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;

/** Orders that give each character one weight. A sort key is the UTF-8 encoding of the weights. */
enum CharacterOrder implements StringOrder {
    CODE_POINT,
    LATIN1_BYTE,
    ASCII_GENERAL,
    SWEDISH,
    LATIN1_GENERAL,
    LATIN1_GENERAL_CASED;

    private static final int FIRST_LATIN1_LETTER = 0xC0;
    private static final String SWEDISH_LETTER_WEIGHTS =
            "AAAA\\[\\CEEEEIIIIDNOOOO]×ØUUUYYÞß" + "AAAA\\[\\CEEEEIIIIDNOOOO]÷ØUUUYYÞÿ";

    /**
     * The characters that follow {@code @} in latin1_general_cs. The others follow them in the order of their bytes.
     */
    private static final String LATIN1_GENERAL_ORDER =
            "AaÀàÁáÂâÃãÄäÅåÆæBbCcÇçDdÐðEeÈèÉéÊêËëFfGgHhIiÌìÍíÎîÏïJjKkLlMmNnÑñ"
                    + "OoÒòÓóÔôÕõÖöØøPpQqRrSsßTtUuÙùÚúÛûÜüVvWwXxYyÝýÿZzÞþ[\\]^_`{|}~×÷";

    @Override
    public int compare(String left, String right) {
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < left.length() && rightIndex < right.length()) {
            int leftCodePoint = left.codePointAt(leftIndex);
            int rightCodePoint = right.codePointAt(rightIndex);
            int difference = leftCodePoint == rightCodePoint ? 0 : getWeight(leftCodePoint) - getWeight(rightCodePoint);
            if (difference != 0) {
                return difference;
            }
            leftIndex += Character.charCount(leftCodePoint);
            rightIndex += Character.charCount(rightCodePoint);
        }
        return Integer.compare(left.length() - leftIndex, right.length() - rightIndex);
    }

    @Override
    public byte[] createSortKey(String text) {
        if (this == CODE_POINT) {
            return text.getBytes(UTF_8);
        }
        StringBuilder weights = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
            weights.appendCodePoint(getWeight(text.codePointAt(i)));
        }
        return weights.toString().getBytes(UTF_8);
    }

    private int getWeight(int codePoint) {
        if (codePoint <= Ascii.MAX && this != LATIN1_GENERAL && this != LATIN1_GENERAL_CASED) {
            return this == CODE_POINT || this == LATIN1_BYTE ? codePoint : Ascii.toUpperCase((char) codePoint);
        }
        return switch (this) {
            case CODE_POINT, ASCII_GENERAL -> codePoint;
            case LATIN1_GENERAL, LATIN1_GENERAL_CASED ->
                codePoint < 'A' ? codePoint : getLatin1GeneralWeight(codePoint);
            case LATIN1_BYTE, SWEDISH -> {
                int code = CharacterSet.toLatin1(codePoint);
                if (this == SWEDISH && code >= FIRST_LATIN1_LETTER) {
                    yield SWEDISH_LETTER_WEIGHTS.charAt(code - FIRST_LATIN1_LETTER);
                }
                yield code < 0 ? codePoint : code;
            }
        };
    }

    private int getLatin1GeneralWeight(int codePoint) {
        int upperCase = Character.toUpperCase(codePoint);
        int index = LATIN1_GENERAL_ORDER.indexOf(this == LATIN1_GENERAL && upperCase <= 0xFF ? upperCase : codePoint);
        if (index >= 0) {
            return 'A' + index;
        }
        return 0xFF + LATIN1_BYTE.getWeight(codePoint);
    }
}
