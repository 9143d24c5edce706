package ringwatch.check.mule;

/**
 * The links of a group of accounts, its members: the mules, their ordinary neighbours, or one crowd. It has every link
 * that held at some position since the filter's floor.
 *
 * @param members by their customers
 * @param holders those customers, by their identifiers
 */
record Circle(int number, Relation members, Relation holders) {
    static final int MULES = 0;
    static final int NEIGHBOURS = 1;
    static final int FIRST_CROWD = 2;

    Circle(int number) {
        this(number, new Relation(), new Relation());
    }
}
