package ringwatch.pipeline.check.trail;
final class X {
 static final int MEET = Integer.getInteger("meet", 0);
 static final int THIN = Integer.getInteger("thin", 128);
 static final int SPLIT = Integer.getInteger("split", 0);
 static final int HURRY_ROUND = Integer.getInteger("hurryRound", 0);
 static final boolean TRACE = Boolean.getBoolean("trace");
 static final int HURRY = Integer.getInteger("hurry", 0);
 static final int PASSES = Integer.getInteger("passes", 0);
 static final boolean DROP = Boolean.getBoolean("drop");
 static final boolean HUNT_FIRST = Boolean.getBoolean("huntFirst");
 static final int HUNT = Integer.getInteger("hunt", 1024);
 static final int HUNTDIV = Integer.getInteger("huntDiv", 1);
 static final boolean SIFT = true;
}
